-- Join order and distribution
SELECT year, category, sum(price) FROM sale JOIN day ON day.id = day_id JOIN item ON item.id = item_id WHERE year = 2020 GROUP BY 1, 2
SELECT name, count(sale.id) FROM item LEFT JOIN sale ON code = item_id AND note LIKE 'note%' GROUP BY 1
